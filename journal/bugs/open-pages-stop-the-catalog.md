# Open web pages stopped the catalog

- **Found by:** An independent test of crowds.
- **How it showed:** Beside 300 pages on the tab of tables, the catalog had about 10,000 threads and committed nothing. Beside 30 pages and 100 reruns it passed 4 GiB within 15 s.
- **Cause:** Each request read the state on threads of its own, up to 64 for a survey, and went on after its asker had left. A page that gave up asked again at once. Commits need the same pool of threads.
- **Fix:** Every request's reads wait in a [bounded line](../lines-of-reads.md), and stop with their asker. One survey serves all pages, which back off.
- **Test:** `crowds::open_pages_take_few_of_the_catalogs_threads_and_a_run_goes_on_beside_them`, and the unit tests of `reads` and `rounds`.
- **Cost:** `/freshness` may wait for the survey under way, and up to 3 s more.
