// Groups records with lodash and sums them with decimal.js.
const Decimal = require("decimal.js");
const _ = require("lodash");

const sales = _.times(20_000, (index) => ({ section: index % 13, price: new Decimal(index).div(7) }));

exports.handler = async (step) => {
  _.remove(sales, { section: step });
  return _.mapValues(_.groupBy(sales, "section"), (group) => Decimal.sum(..._.map(group, "price")).toFixed(4));
};
