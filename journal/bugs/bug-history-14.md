# history-14: a new token inherited a removed token's idempotency keys

- **Found by:** a model tester.
- **How it showed:** A request with a reused key got the old token's outcome, and had no effect.
- **Cause:** Keys are scoped by the token's name.
- **Fix:** At feature version 2, the creation of a token erases the keys of its name. Erasing them at the removal would miss the
  key of a token that removes itself.
- **Test:** `ReusedNameTest.NewTokenDoesNotInheritIdempotencyKeys`.
