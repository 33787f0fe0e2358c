"""Planned work by several operators at once, on real processes, and a judge of what they were told."""
