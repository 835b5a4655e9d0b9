import knex from "knex";

const database = knex({ client: "pg", connection: process.env.DATABASE_URL });
const records = await database("catalog").orderBy("id").pluck("body");

export async function handler() {
  return { equal: [records.length, records.at(-1).slice(-32), await database("seats").where({ id: 7 })] };
}
