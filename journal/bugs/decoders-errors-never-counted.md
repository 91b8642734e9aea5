# The decoder's own errors never counted as lasting

**Found by** a review of the relay.

**Seen.** A message of an unknown type ended each tail, and was not judged, so output would have stood still for ever.

**Cause.** Only the server's errors and those about signed messages reached `LastingErrors`.

**Fix.** An unknown type and a row that does not fit its table now get the hour that any unexplained error gets. Three tries would give the log up before an operator could try another release.

**Test.** `UndecodableLogIT.aMessageThatTheDecoderDoesNotKnowCountsAsALastingError`. It shows that the error is judged and keeps the slot; `LastingErrorsTest` has the hour.
