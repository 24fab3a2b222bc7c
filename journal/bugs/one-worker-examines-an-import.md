# One worker examines every file of an import, twice

Fixed by [importing once](../importing-once.md). Seen at f5b7d2e7 [on 800 slots](../scale.md#what-f5b7d2e7-did-on-800-slots).

Importing 8,000 files of traces, 385 GB, took 495 s on 100 workers. One worker read 100 to 220 MB/s for about 205 s, all shared the checksums and the precheck, and one read again for about 245 s.
For the decoders' 8,000 files of logs, the first of these steps took about 400 s, on a store that was overloaded for most of it.

From the code, the draft and the check each call `File::examine` on every file, eight at a time. It reads the values of binary columns whose bounds do not show whether they hold hex text.
That this is what was read is likely, but was not profiled.

Files are now examined in the batches that workers share, and the check uses their findings. It has not been tried again at that size.
Test: `each_file_is_fetched_once_and_a_second_try_goes_on_from_the_first`.
