import { faker } from "@faker-js/faker";
import Chance from "chance";

const chance = new Chance();
const fixtures = new Chance(4321);

export const handler = async () => ({ equal: fixtures.name(), unique: [faker.string.uuid(), chance.guid()] });
