# Uploads repeated for ever on a store that demands equal parts

- **How it showed:** Cloudflare R2 refuses to complete an upload unless all parts but the last have one size.
- **Cause:** A part was whatever had been buffered when it fell due.
- **Fix:** A file's part size is fixed when its first part is cut: half of the writer's memory, from 5 MiB up to the pool's part
  size. One size for all files would have had to be 5 MiB, for the smallest slot's sake, which triples the requests of large ones.
- **Test:** `all_parts_of_a_file_but_the_last_have_one_size`, which failed before the fix.
- **What failed first:** Cutting a page with `split_to` kept all of its memory for the sake of its rest, which took a writer past
  its budget. And leaving that rest out of a file's size sent files in one PUT that used to go in parts. The tests of memory found both.
