"""A short run of the drill in testing/faults/blackouts.py."""

from faults import blackouts
from faults.rig.mounts import needs_mounts


@needs_mounts
def test_blackouts_under_load_resume_unaided_and_restores_are_refused() -> None:
    blackouts.run(blackouts=3, restores=3, seed=1)
