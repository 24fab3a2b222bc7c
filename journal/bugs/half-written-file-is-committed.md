# A half-written file was committed

- **Found by:** An independent test of the store.
- **How it showed:** A worker's PUT to MinIO was cut off. The file was committed, and could not be read once one node of
  four was down.
- **Cause:** The PUT stayed on enough drives to be read, and too few to count as written. The retry got 412, found its
  own mark, and took the object as stored.
- **Fix:** An object counts only after a success reply to its own PUT. Otherwise the file goes under a new key.
- **Test:** `an_object_whose_reply_was_lost_may_be_lost_too`.
- **Cost:** A lost reply costs a second upload, and leaves a file for collection.
