"""Core Lightning nodes on the simulated chain. They need `lightningd` on the PATH, and dial only each other."""
