import { eq } from "drizzle-orm";
import { integer, pgTable } from "drizzle-orm/pg-core";
import { drizzle } from "drizzle-orm/postgres-js";
import postgres from "postgres";
import { z } from "zod";

const seats = pgTable("seats", { id: integer(), price: integer() });
const database = drizzle(postgres(process.env.DATABASE_URL));
const eventSchema = z.object({ rawPath: z.string() });

export async function handler(event) {
  const id = Number(eventSchema.parse(event).rawPath.split("/").at(-1));
  return { equal: await database.select().from(seats).where(eq(seats.id, id)), unique: [Math.random()] };
}
