# The Python client took an empty list for all

- **Found by:** An independent test of programs that call the commands.
- **How it showed:** `apply(select=[])` overwrote every changed model, and `decode(address=[])` decoded every contract. Bytes, `None` or a list in `param` became text such as `None`.
- **Cause:** An empty list gave no flag, and any other value was passed to `str`.
- **Fix:** It refuses an empty list where absence means all, and any value that is bytes, nothing or a collection.
- **Test:** `python::client::a_project_is_applied_and_its_failure_names_the_models`.
- **Cost:** None.
