# Two kills in a row halted a node with nothing lost

- **Found by:** A review of the state's code.
- **How it showed:** One kill half wrote a log object. The successor replayed it, wrote to the log, and was killed
  before its flush. Once the store dropped the first object, the log had a hole before a write.
- **Cause:** The successor wrote in order to have something to flush.
- **Fix:** It flushes first, and writes only if that covered nothing.
- **Test:** `cut_off::a_writer_and_then_its_successor_may_each_be_killed_in_any_write`. It fails with the fix switched
  off.
- **Cost:** None. Always flushing twice took a distant store's takeover past its limit of 3 s.
