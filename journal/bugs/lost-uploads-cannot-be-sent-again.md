# Some lost uploads could not be sent again

**Found by:** An independent test of recovery.

**How it showed:** With two files lost, each repeated append was refused for the other. With a reorg's copy lost, the append of
its original exited 0 and sent nothing.

**Cause:** A file that was sent again was compared and counted with its neighbours. A retracted original was passed over unseen.

**Fix:** An append that changes only where uploads are is neither checked nor counted again. An original is cut again if a listed
part of it is damaged, and that copy is sent if it has the recorded checksums.

**Test:** `repairs/damage.rs`.

**Cost:** An append that offers a retracted original reads the source's files within its blocks.

**Left:** A copy that another release wrote may have other bytes, and is then not sent.
