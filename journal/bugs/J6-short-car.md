# J6: a car under 2.7 m long is flagged

Found by a tester of 0.4.0.

**How it showed.** It gave its true length, and was blamed for calling itself a motorcycle.

**Cause.** Its own class is guessed from its length, and the guess is judged.

**Fix.** A sender's own body is never judged for its class, which a report doesn't give.

**Test.** `test_a_senders_class_is_not_guessed_against_it` in `tests/live/test_matching.py`.
