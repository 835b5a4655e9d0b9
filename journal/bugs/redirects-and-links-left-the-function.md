# Redirects and links left the function

**Found by** an independent tester (a model), by reading.

**How it showed.**

- Behind the manual's nginx, a handler that puts `x-forwarded-prefix` before its paths linked and redirected to `/fn/shop/login`. nginx added the prefix again.
- Behind TLS, a server's `Location: http://HOST/login` went to the gateway's own `/login`. So did `//HOST/login`, and a host in other letter case or with its default port.
- `Location: login` from `/fn/shop` without a final slash went to `/fn/login`, which is another function. So did a `..` above the application's root.

**Cause.** The gateway overwrote the header, and recognized a location of the application by comparing two prefixes.

**Fix.** A proxy's header is kept if it is a plain path, and the manual's nginx sends `/`. Any client can send it, so it can name no host. A location is now split and resolved as a browser
would at the root of a host, and then made relative. One that starts with the prefix loses it first, so redirects also work behind a proxy that sends no header.

**What no gateway can tell.** A request through a proxy that maps `/` to `/fn/shop/` and sends no header equals one through a proxy that maps nothing. So links in a body,
and a redirect from HTTP to HTTPS, which cannot be relative, need the header.

**Cost.** `Location: ../other/` no longer reaches another function; `/fn/other/` does.

**Tests.** `TestRedirectStaysInTheApplicationWithAndWithoutAProxy` compares random redirects with those of an application at the root of a host.
`TestLinksAndRedirectsWorkBehindTheDocumentedProxy` runs nginx with the manual's configuration.
