# Importing once

## The problem

An import read its files five to seven times over. The draft and the check each examined every file on one worker, and checksums, copies, counts, hashes and sums
each had a pass of their own. A local import uploaded nothing until all was checked, and began again if it was interrupted.

**Roofline:** one request and one read of each file, on all workers.

## The design

Workers take batches of up to 128 files. Each file is fetched whole into memory, and one pass over its rows gives all its facts (`sources/src/examine.rs`).
The catalog keeps each batch's facts as an object that is named by its content, so the draft, the check, a new leader and a second try all find them.
They are only a cache: a file whose facts are lost is read again, and the checks give the same verdict either way.

A large local import uploads at once, and each batch is examined as it lands. A small one is still checked first, so that a refusal leaves nothing in the store.

## Figures

1,000 files of 98 MB in place, on two workers and four cores, with the store 25 ms away. One run each. The later one had a debug build.

| | Seconds | Requests a file | Times the bytes |
|---|--:|--:|--:|
| Before | 26 | 22 | 7.4 |
| After | 6.1 | 2.7 | 1.1 |

On 800 slots, traces then took five minutes longer than logs, on one worker. One of their columns of text is null in every file, and the search for a first value, which marks hex, read
them all: 2.2 times the bytes. A file's facts now name the columns that its statistics show to be blank. A file without statistics is still read.

## Limits

A file of more than a third of a slot's memory is read twice. The last three bundles are read again for their sums, and so are a lookup's files.
Test: `each_file_is_fetched_once_and_a_second_try_goes_on_from_the_first`.
