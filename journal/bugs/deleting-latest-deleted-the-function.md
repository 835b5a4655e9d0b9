# Deleting `$LATEST` deleted the whole function

Found by an independent tester (a model) of the clients. A job that prunes the ARNs of `ListVersionsByFunction` begins with the one that ends in `:$LATEST`.
It got 204, and lost every version, every alias and the queued events.

**Cause.** `parseFunction` maps `$LATEST` to no qualifier, which is right for an invocation. `DeleteFunction` tested that result, and so saw a request for the whole function.

**Fix.** `DeleteFunction` looks at the request itself, and refuses any qualifier with `InvalidParameterValueException`, also an empty `Qualifier` parameter.
The same search found that `UntagResource` ignored a qualifier and removed the function's tags; it now refuses one, as `TagResource` does.

**Test.** `TestLambdaManagementAPI/a_request_that_names_one_version_changes_nothing_of_the_whole_function`.
