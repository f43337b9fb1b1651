# Open work

The README lists [every open bug](../README.md#known-issues), worst first.
