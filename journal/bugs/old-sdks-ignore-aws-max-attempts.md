# The manual's setting for old clients had no effect on two SDKs

**Status.** Fixed in the manual.

**Found by** an independent tester (a model) of the clients.

**Symptom.** With `AWS_MAX_ATTEMPTS=1`, one call of `aws-sdk` 2.1693.0 to a gateway made four invocations when the handler outlasted the SDK's timeout. With `maxRetries: 0` it made one.

**Cause.** That SDK neither sends `amz-sdk-invocation-id` nor reads the variable. The source of `aws-sdk-go` 1.55.8 has neither name in `aws/`, `private/` or `service/lambda/`,
and documents `Config.MaxRetries`.

**Fix.** [lambda.md](../../docs/lambda.md) names each client's setting. A gateway cannot tell such a retry from another client's identical call, so no code changes and there is no test.
