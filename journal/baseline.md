# The baseline

`feb78c7e9c2664945e967607865c181ae012e79d` is the first commit with the whole ingest path, the benchmark and
a passing test suite. It does not meet the resume limit in the regional storm; [storm.md](storm.md) has that work.

| Idle 32-thread machine, three runs | Figures |
|---|---|
| `regional-storm`, `max_ack_delay_ms` p99 of moved streams | 15,952; 22,133; 32,632, all invalid for harness lag |
| `regional-storm`, `resume_ms` p99 | 15,593; 21,478; 28,872 |
| `cpu`, streams per core | 70; 83; 89 |
| Violations | 0 |
