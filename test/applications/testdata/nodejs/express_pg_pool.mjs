import express from "express";
import pg from "pg";
import serverless from "serverless-http";
import { v4 as createUUID } from "uuid";
import winston from "winston";

const logger = winston.createLogger({ transports: [new winston.transports.Console()] });
const pool = new pg.Pool({ connectionString: process.env.DATABASE_URL });
await pool.query("SELECT 1");
logger.info("connected", { time: new Date() });

const app = express();
app.get("/seats/:id", async (request, response) => {
  const { rows } = await pool.query("SELECT price, pg_backend_pid() AS backend FROM seats WHERE id = $1", [request.params.id]);
  response.json({ equal: rows[0].price, unique: [rows[0].backend, createUUID()] });
});
export const handler = serverless(app);
