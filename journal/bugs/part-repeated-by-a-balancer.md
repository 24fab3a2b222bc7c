# A part that a load balancer repeated lost a committed file

- **Found by:** An independent test of the core.
- **How it showed:** On a MinIO with two erasure sets, the run ended done and its file could not be read.
- **Cause:** The late copy deletes the part while the upload is completed, and a HEAD still shows the whole size. Our
  own client repeats no part, but a balancer can.
- **Fix:** The worker reads the first byte of each part after the completion, and otherwise the task is run again.
  Reading whole files back would double the store's traffic.
- **Test:** `a_file_that_the_store_completes_without_one_of_its_parts_fails`. It fails with the fix switched off.
- **Cost:** One small GET a part. A part that is left on just enough drives to be read still passes.
