"""Scenes whose power cuts drop unflushed writes. They need root, so CI leaves them out."""
