"""A cluster of real processes on loopback, made with the public commands, and a scripted channel peer."""
