# Z2: (also Z3, Z6, Z7, Z8, Z9, Z10, Z16, Z17 and Z20) a page omitted another page's exception

**Found by** a model's reading of the manual, the changelog and the OpenAPI description.

**Cause.** A summary stated a rule without an exception that the detailed page already had.

**Fix.** Each summary names the exception, and the OpenAPI description has `If-Match` and `stale` on their routes. The exceptions
of Z10, in which a stall kills a guest, are bugs of their own: known-C2 to C6, and storage-9.

**Test.** None; only texts changed.
