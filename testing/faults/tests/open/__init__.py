"""Scenes of open bugs. Each takes its trigger as an argument, and passes with that left out."""
