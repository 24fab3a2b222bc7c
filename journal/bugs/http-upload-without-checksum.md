# An upload needed no checksum

Found by an independent test of imports. An HTTP caller named none, a bit flipped on the way, and the wrong value was
committed.

**Cause.** `checksums` was optional.

**Fix.** It is required.

**Test.** `a_signed_address_takes_only_its_own_content_and_only_once`. That test and two others asked for an address
without a checksum, and now give one. This case was not seen to fail without the fix, but the original reproduction,
which fails on 0.2.0, now passes.

**Cost.** HTTP callers compute a CRC-64/NVME.
