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

## Any path but `/` is ambiguous

An independent tester (a model) found two redirects that this fix, `4851061a6`, had broken. A proxy that serves the whole gateway below `/burst` names that in the header, so `/login` from
`/burst/fn/shop` went to `/burst/login`. And behind a proxy that maps `/admin` to the function, the application's own route `/admin/login/` lost its first segment.

The header does not say whether it names the function's root or the gateway's. Now only `/` is kept, and any other value is replaced, as in the release. `TestPrefixThatAProxyHasStrippedMisdirectsNoRedirect` has both cases.

**Cost.** As in the release, a handler behind a proxy that maps `/store/` to it must know that path itself for links in a body, and the proxy must map to `/fn/NAME/` with the final slash.
