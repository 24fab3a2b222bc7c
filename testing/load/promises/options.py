"""What one load is run with."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Options:
    load: str
    binary: str
    # MinIO's program, or None for the stand-in.
    minio: str | None
    seed: int
    seconds: float
    faults: list[str]
    # About the seconds between faults, in each of two threads.
    calm: float
    # Whether this process may mount the small disks that faults fill.
    has_own_mounts: bool
    retention: int = 20

    @property
    def store(self) -> str:
        return "minio" if self.minio else "stand-in"
