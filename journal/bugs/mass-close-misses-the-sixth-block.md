# In a close of 10,000 channels amid rising fees, our own claims can take half of the sixth block, and a few closes confirm in the seventh

- State: seen
- Harm: minor
- Found by: the last check
- Test: none

**How it showed.** At 3,000 updates a second over 40,000 channels, after a pause of 30 s and two kills, 2 and then 33 of 10,020 closes were one block late. Fees rose from 50 to 65 and 80 sat/vB, and blocks came every 5 s. No money was lost. Release 0.5.0 has 4,650 late on the same trace, by up to three blocks.

**Cause.** Not traced. The sixth block was full, and 2.36 and 1.80 million of its weight units were our spends of closes that had confirmed earlier. The late closes needed 0.34 and 0.58 million.

**Left to try.** Finding whether those spends outbid the closes, or the closes' new bids were not signed in time. No fix has been tried.
