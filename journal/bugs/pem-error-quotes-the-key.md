# An error printed a private key, and a certificate saved by an editor was not read

- State: fixed
- Harm: security
- Found by: a review that worked from the manual
- Test: `test_a_certificate_is_read_however_it_was_saved_and_its_key_is_never_quoted` in `testing/faults/tests/test_certificates.py`

**How it showed.** With the lines of `identity.pem` joined, as `echo $PEM` leaves them, a command printed the whole file as a list of byte values. With a byte order mark, in UTF-16 or with blanks after a line, it said `no items found` or printed that line's bytes.

**Cause.** Six places called the PEM parser, and only one hid its error. None decoded the text first.

**Fix.** `PemFile` reads them all, as any other file that a person saves, and passes on no error of the parser's. The Python client decodes them too.
