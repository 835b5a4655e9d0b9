package com.amazonaws.services.lambda.runtime;

/** The interface of that name in aws-lambda-java-core. */
public interface RequestHandler<I, O> {
  O handleRequest(I input, Context context);
}
