# A gateway's takeover names the writer that it replaces

**The problem.** A standby was made by copying a gateway's folder, so any copy took over. So did [a restored backup](bugs/restored-gateway-takes-over.md), which fenced the live node.

| option | result |
| --- | --- |
| Only a copy that holds the tenure file stays fenced | A backup from before the first start, or of a bundle whose `--state` lies elsewhere, has no such file and still takes over. |
| No gateway replaces anyone without the operator's word | A first gateway after `replay`, as in a trial, would need a command that protects nothing. |
| **No gateway replaces another folder's gateway without the word** | The last epoch shows whether its writer had a mark. A failover gains one command. |
| The word is a flag | It allows any writer, however long after. |
| **The word names the last announced epoch** | It is stale once any other writer has come, or [after an hour](bugs/unused-takeover-word-lasts.md). The command needs a majority, and so does the takeover. |
| One mark for a gateway's whole life | An image of its disk keeps the file's inode, and the two would fence each other in turn. |
| **A new mark for each run** | An image is stale once its original has restarted. Until then it [is a restart](bugs/gateway-image-takes-over.md), byte for byte. |

**A wrong guess.** Writers with no mark first got 0 in the mark's place. But a read of values gives out only that half of the epoch, so two rivals read the same number. The simulator found that in 7 of 300 seeds. Their random number now stands there, and the other half is 0.
