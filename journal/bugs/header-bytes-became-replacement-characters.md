# ISO-8859-1 bytes in headers and cookies became U+FFFD

Found by an independent tester (a model). Node.js and Python write `é` in a header as the byte 0xE9. A function URL replaced it in both directions, in file names, cookies and redirects.

**Cause.** Events and results are JSON, and `encoding/json` replaces what is not UTF-8.

**Fix.** Such a header is read as ISO-8859-1 and named in the new member `latin1Headers`, from which the adapter or the gateway restores the bytes. A handler thus sees `é`.
Reading every header that way would have changed the UTF-8 ones that work. A second copy in base64 would have left handlers with U+FFFD.
`TestResponseHeadersKeepTheirBytes` and `TestHTTPServers` fail without it.

**Cost.** Payload format 2.0 has one more member, only for such headers. During an upgrade an older node ignores it, and sends the character as UTF-8.
