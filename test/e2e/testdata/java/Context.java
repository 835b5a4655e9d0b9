package com.amazonaws.services.lambda.runtime;

/** The part of aws-lambda-java-core's interface that the handlers use. */
public interface Context {
  String getAwsRequestId();

  int getRemainingTimeInMillis();

  Logger getLogger();

  interface Logger {
    void log(String message);
  }
}
