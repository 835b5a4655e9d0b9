package burst;

import java.util.Date;
import java.util.Set;

/** What AWS's runtime client does differently for the classes of aws-lambda-java-events. */
final class AwsEvents {
  /** Version 2 of that library has its models from the SDK, so this prefix covers both. */
  private static final String PACKAGE_PREFIX = "com.amazonaws.services.";
  /** The client writes these under other names than their properties have. */
  private static final Set<String> RENAMING_CLASSES = Set.of("CloudFormationCustomResourceEvent", "CloudFrontEvent", "CloudWatchLogsEvent",
      "CodeCommitEvent", "ConnectEvent", "DynamodbEvent", "DynamodbTimeWindowEvent", "KinesisEvent", "KinesisQueueEvent", "KinesisTimeWindowEvent",
      "ScheduledEvent", "SecretsManagerRotationEvent", "SNSEvent", "SQSEvent");

  private AwsEvents() {}

  static boolean isEventClass(Class<?> type) {
    return type.getName().startsWith(PACKAGE_PREFIX);
  }

  /** Reports whether Binder lacks the mapping that the client has for an event of type. S3's classes have no setters. */
  static boolean isUnsupportedEvent(Class<?> type) {
    return isEventClass(type) && (type.getSimpleName().equals("S3Event") || type.getSimpleName().equals("S3EventNotification"));
  }

  static boolean isUnsupportedResult(Class<?> type) {
    return isUnsupportedEvent(type) || isEventClass(type) && RENAMING_CLASSES.contains(type.getSimpleName());
  }

  /** Returns the property for a member, or null. The client renames properties only in letter case and by hyphens. */
  static String findProperty(Set<String> properties, String member) {
    if (properties.contains(member)) {
      return member;
    }
    String unhyphenated = member.replace("-", "");
    for (String property : properties) {
      if (property.equalsIgnoreCase(unhyphenated)) {
        return property;
      }
    }
    return null;
  }

  /** Reads seconds since 1970, where other classes have milliseconds. */
  static Date parseDate(Object json) {
    double seconds = json == null ? 0 : Double.parseDouble(json.toString());
    return seconds == 0 ? null : new Date((long) (seconds * 1000));
  }
}
