# Logging served features

## Problem

A training set that is joined from the store later has other values than the models read, and lacks the inline ones.

## Format

| Option | Result |
| --- | --- |
| Parquet | Not built. The project's Parquet library is used only for reading, and a file's schema would have to follow every catalog change. |
| One JSON line per request | Not built. Every reader must unnest it, and `model score` would need a second input format. |
| One JSON line per candidate, with Zstandard | Not built. Its window would cover the repeated user values, but pandas needs an extra package for it. |
| One JSON line per candidate, with gzip | Chosen. pandas, DuckDB and `model score` read it as it is, and `debug_inputs` shares the code. |

## Cost

`bin/microbench --main format.ResponseMeasurement`, three rounds of one main-job request, on a 32-core AMD EPYC at a load average of 90:

| Candidates | Copy, on the response's thread | Writer's time | File size |
| --- | --- | --- | --- |
| all 900 | 1.7 to 2.7 ms | 4.3 to 5.2 s | 68 to 87 MB |
| the top 50 | 1.5 to 5.3 ms | 0.18 to 0.30 s | 4.1 to 5.3 MB |

The guess was 26 MB of text before compression. It overlooked that the main job's user has about 10,000 values, which every line repeats and
which exceed gzip's 32 KiB window. `--feature-log-candidates ranked` avoids most of that, and only shown candidates get labels anyway. Writing the
user's values once per request is the next step if that does not suffice; lines would then depend on each other.

Without `--feature-log-directory`, a request pays a null check.

## Details that mattered

- A cached row is a view of a 4 MiB slab. A queue of views would keep evicted slabs in memory far beyond its own limit, so rows are copied.
- With row reuse, a root often has only a row's revision. A request is therefore sampled before it is scored, and then fetches all values.
- The first shutdown waited for the whole queue and gave up after a timeout. The measurement above then wrote 0 to 2 of 8 requests, and counted no
  drop. A stopping root now drops its backlog after 3 s, counts it, and finishes the open file.
