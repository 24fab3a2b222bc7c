# Tokens went back silently when their newest object was lost

- **Found by:** A review of the state's code.
- **How it showed:** With that object deleted, a register gave the value before it, so an analyst who had been added was
  gone.
- **Cause:** A seal counted for whichever value was listed last before it.
- **Fix:** A seal follows its value directly, so the loss shows, and a node that starts halts on it.
- **Test:** `cut_off::a_register_that_has_lost_its_value_gives_no_older_one`. It failed before the fix.
- **Cost:** A seal whose reply is lost costs the whole write again. The loss of the last seal
  [shows elsewhere](lost-newest-tokens-go-unnoticed.md).
