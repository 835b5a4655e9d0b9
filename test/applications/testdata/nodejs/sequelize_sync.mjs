import { DataTypes, Sequelize } from "sequelize";

const database = new Sequelize(process.env.DATABASE_URL, { logging: false });
const Order = database.define("sequelize_order", {
  id: { type: DataTypes.UUID, defaultValue: DataTypes.UUIDV4, primaryKey: true },
  seat: DataTypes.INTEGER,
});
await database.sync();

export async function handler() {
  const order = await Order.create({ seat: 7 });
  return { equal: order.seat, unique: [order.id] };
}
