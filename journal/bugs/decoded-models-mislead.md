# The models of `decode` gave other transactions, false successes and swapped names

Found by an independent trial of `decode` on other chains' exports.

**How it showed.**

- Where logs and blocks number transactions differently, a log got another transaction's sender, or came twice.
- A call that its caller's revert had undone had `call_success` true.
- Of two ABIs with one event's arguments in another order, the second was dropped without a word.
- A function in Solidity's syntax had no `output_*` columns.

**Cause.** The join was by `transaction_index`. Only the call's own `error` was read. Items were equal if their types were, and the reader of Solidity cut a function off before its `returns`.

**Fix.** The join is by block and hash. A call is a success only if no frame above it failed. A name in two places, or other outputs, is listed in `left_out`. Outputs that cannot be decoded are listed too, and no longer cost the model.

**Test.** The last three in `apply::decode`.

**Cost.** A model of calls joins the traces to their failed frames, so it is cut between blocks.
