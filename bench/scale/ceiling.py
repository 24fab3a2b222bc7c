"""What a store can move for a plain client, in the dozen's mix of two writes to each read."""

import os
import tempfile
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path

from bucket import Bucket

OBJECT_BYTES = 16 << 20
# The load starts before the count and ends after it, so machines need not start at one instant.
MARGIN_S = 4


def bytes_per_second(bucket: Bucket, streams: int, seconds: float) -> float:
    """Leaves its objects under `ceiling/`."""
    start = time.monotonic() + MARGIN_S
    end = start + seconds

    def stream(file: Path) -> int:
        counted, key, steps = 0, "", cycle(["put", "put", "get"])
        while time.monotonic() < end + MARGIN_S / 2:
            if next(steps) == "put":
                key = f"ceiling/{uuid.uuid4()}"
                bucket.put([(key, file)])
            else:
                bucket.get([(key, Path(os.devnull))])
            counted += start <= time.monotonic() < end
        return counted

    with tempfile.NamedTemporaryFile() as file, ThreadPoolExecutor(streams) as pool:
        Path(file.name).write_bytes(os.urandom(OBJECT_BYTES))
        return sum(pool.map(stream, [Path(file.name)] * streams)) * OBJECT_BYTES / seconds
