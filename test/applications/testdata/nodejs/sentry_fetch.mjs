import * as Sentry from "@sentry/node";

Sentry.init({ dsn: process.env.SENTRY_DSN, tracesSampleRate: 1 });
const settings = fetch(process.env.SETTINGS_URL).then((response) => response.json());

export const handler = async () =>
  Sentry.startSpan({ name: "order" }, async (span) => ({
    equal: await settings,
    unique: [span.spanContext().traceId, Sentry.captureMessage("held")],
  }));
