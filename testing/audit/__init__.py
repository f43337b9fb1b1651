"""An independent check of quorumwatch's promises. See README.md."""
