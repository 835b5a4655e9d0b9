# A redirect from an alias's URL was an invalid URL

Found by an independent tester (a model). `/fn/shop:live`, without a final slash, redirected to `shop:live/login`, in which clients read `shop` as the scheme.

**Cause.** `relativizeLocation` began that one form with the function's name, and its property test had no qualifier.

**Fix.** It begins with `./`. `TestRedirectStaysInTheApplicationWithAndWithoutAProxy` now draws a qualifier, and fails without it.
