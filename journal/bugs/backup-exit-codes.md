# Wrong exit codes of `export` and `import`

**Found by** an independent model-run test of the operator's tools.

| Case | Exit code | Cause | Fix |
|---|---|---|---|
| The reader of `export -` leaves | 1, not 141 | The export has its own writer | Its errors on standard output are those of any command |
| `--start-line` beyond the file | 0 | It was never compared with the line count | `invalid_argument` |
| A continuation after refused lines | 0, not 4 | They counted as complete | The reported line is never past a refused one |

**Cost.** A continuation repeats the lines from the first refused one.

**Tests.** `exit_with_141_when_the_output_of_an_export_is_closed`, `reject_a_start_line_beyond_the_file`,
`continue_an_interrupted_import_at_its_first_refused_line`.
