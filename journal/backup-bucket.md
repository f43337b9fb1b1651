# The static backup in a bucket

## The problem

The static backup lay on the node's host, and the manual asked for a daily copy. Whoever forgot would learn it when the cluster and that host were lost together.

## Who sends it

| option | verdict |
| --- | --- |
| The replicas, which have a bucket already | They do not know the peers' names, and their keys can write marks |
| A timer that runs `backup save` | It has no names either, and it is one more thing to install and watch |
| **The writer that keeps the file** | Chosen. Every kind of node gets it from one line in the cluster file |

The price is that the client library links an S3 client.

## What can go wrong

- **A smaller file replaces the only copy.** A new host starts with no file, and a cluster that has lost updates lists too few channels. So a writer first adds what only the bucket's copy has, whenever that copy is not its own last one.
- **The node's keys can write marks.** A thief of the node's host could then make old images pass after a blackout. Nobody would notice such keys, since everything works. So before each upload the writer tries a put beside the marks, and sends nothing if that goes through. It asks only the server that the keys are for.
- **A million channels are 550 MB.** An object for each opening would avoid sending them again, but `recover` would then need a million requests. The file goes whole, in parts, and the pause after it holds the average to 1 MB a second.
