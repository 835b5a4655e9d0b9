// Renders Markdown into a hash whose state is in a native addon.
import { Xxh64 } from "@node-rs/xxhash";
import { marked } from "marked";

const hash = new Xxh64().update("before the snapshot");

export const handler = async (step) => hash.update(marked(`# Row ${step}\n\n| a |\n| - |\n| *b* |`)).digest().toString();
