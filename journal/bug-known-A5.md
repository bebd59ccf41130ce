
**Rejected attempt.** `cluster restore` refused every guest without an image file, and every guest of a backup of 0.5.0, until the operator passed a further option. That refused ordinary restores, and detected nothing.
