import pg from "pg";

const client = new pg.Client({ connectionString: process.env.DATABASE_URL, connectionTimeoutMillis: 30000 });
client.connect();

export async function handler() {
  const { rows } = await client.query("SELECT price, pg_backend_pid() AS backend FROM seats WHERE id = 7");
  return { equal: rows[0].price, unique: [rows[0].backend] };
}
