# A plaintext store needed no consent

- **Found by:** An independent test of the operator's tools.
- **How it showed:** An `http://` store beyond loopback was used without `tls.allow_plaintext`.
- **Cause:** Only the nodes' URLs were checked.
- **Fix:** The stores' are too, and `init` has `--allow-plaintext`.
- **Test:** `settings::a_mistake_is_named_with_a_hint_and_no_secret`. It fails with the fix switched off.
- **Cost:** Such a cluster needs that setting when it is upgraded.
