# Java's logger ignored the log level and format

Found by an independent tester (a model). With `AWS_LAMBDA_LOG_LEVEL=WARN` and `AWS_LAMBDA_LOG_FORMAT=JSON`, 5 of 5 logs had a debug message and no JSON record.

**Cause.** The logger printed its first argument, and read neither variable.

**Fix.** It filters and formats as the source of AWS's runtime client does, which was read and not run: a message without a level always passes, text gets a prefix such as `[ERROR] `,
and bytes are not formatted. `LambdaRuntime.getLogger()` had the same fault, and now returns that logger too.

**Test.** `TestJavaBootstrap/LoggerFollowsLevelAndFormat`.
