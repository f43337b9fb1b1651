"""An independent check of quorumwatch's promises. See docs/audit.md."""
