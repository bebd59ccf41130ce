# clients-15: CSV comments were read as data

**Found by** a model tester. A commented row started a VM, a quotation mark made a comment invalid, and a comment was taken for the header.

**Cause.** Comments were recognized only after parsing, and not at all in an unknown first column, where `#4711` is a value.

**Fix.** Quotation marks in comments and titles are text. A comment is the header only if no other row is. In an unknown first column, `# ` starts a comment, with a warning if the row holds a VM, and `#` with a digit a value. Anything else is refused, because skipping a VM would remove it under `--prune`.

**Test.** `tests/system/test_csv_comments.py`
