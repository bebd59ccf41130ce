# lead-15: a read-only token read guests' console passwords

**Found by** a model's reading. A model tester then read a VNC password from two routes.

**Cause.** The stored XML was returned to every token.

**Fix.** Both routes render a redacted copy of the VM, so the entity tag, a fast hash, cannot confirm a guessed password either. A definition with the placeholder is refused. Omitting the whole XML would have broken read-only exports of VMs without secrets. Each such read parses the XML once. Free text, such as a description, is not redacted.

**Test.** `test_secrets_are_redacted_and_a_redacted_export_erases_none` failed on 0.5.0.
