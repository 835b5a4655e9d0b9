# A malformed query parameter was ignored

Found by an independent tester (a model), who saw `?queue=true&delay=10s;` run at once. The same mistake made `DeleteFunction` with `?Qualifier=1;` delete the whole function.

**Cause.** `url.URL.Query` drops a pair with a semicolon or an invalid escape, and reports nothing.

**Fix.** Every route of the native API and of Lambda's answers 400 to such a query (`problem.CheckQuery`). A function URL still passes any query to its function.
`TestRequestKeepsItsParametersAndQualifier` fails without it.
