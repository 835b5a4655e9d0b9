import axios from "axios";
import jwt from "jsonwebtoken";
import Stripe from "stripe";

const { hostname, port } = new URL(process.env.SETTINGS_URL);
const stripe = new Stripe("sk_test_dummy", { host: hostname, port });
const { data: settings } = await axios.get(process.env.SETTINGS_URL);

export async function handler() {
  const payment = await stripe.paymentIntents.create({ amount: 4700, currency: settings.currency });
  return { equal: [payment.currency, jwt.sign(settings, "key", { noTimestamp: true })], unique: [payment.lastResponse.idempotencyKey] };
}
