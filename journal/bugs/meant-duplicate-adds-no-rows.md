# An append that was meant twice added nothing

Found by an independent test of imports.

**How it showed.** This week's payouts equalled last week's. The refusal offered `--allow-duplicates`, which exited 0 and added no row.

**Cause.** A source has each content once, and the option only lifted the refusal of an append with nothing new.

**Fix.** Under another name, such a file is refused with the option too. The hint gives a way that works.

**Test.** `an_append_that_is_meant_twice_never_exits_0_without_its_rows`.

**Cost.** None.
