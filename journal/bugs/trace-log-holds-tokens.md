# Trace logs held tokens

- **Found by:** An independent test of the operator's tools.
- **How it showed:** At `trace`, workers' and schedulers' logs held their tokens.
- **Cause:** The WebSocket library logs its handshake's bytes.
- **Fix:** Libraries log no further than `debug`.
- **Test:** `settings::logs_hold_no_token_even_at_trace`. It fails with the fix switched off.
- **Cost:** Libraries cannot be traced.
