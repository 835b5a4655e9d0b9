import { Injectable, Module } from "@nestjs/common";
import { NestFactory } from "@nestjs/core";
import {} from "reflect-metadata";
import {} from "rxjs";
import { DataSource } from "typeorm";

class Seats {}
Injectable()(Seats);
class Shop {}
const connect = () => new DataSource({ type: "postgres", url: process.env.DATABASE_URL }).initialize();
Module({ providers: [Seats, { provide: DataSource, useFactory: connect }] })(Shop);
const app = await NestFactory.createApplicationContext(Shop);

export async function handler() {
  const [row] = await app.get(DataSource).transaction((manager) => manager.query("SELECT price, pg_backend_pid() AS backend FROM seats WHERE id = 7"));
  return { equal: row.price, unique: [row.backend, Math.random()] };
}
