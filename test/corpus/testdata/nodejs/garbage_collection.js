// Forces scavenges and compactions of a heap that was built before the snapshot.
const collect = globalThis.gc;

const createRecord = (value) => ({ value, label: `record ${value}`, history: [value] });
let records = Array.from({ length: 200_000 }, (_, index) => createRecord(index));

exports.handler = async (step) => {
  records = records.filter((record) => record.value % 5 !== step % 5);
  collect();
  for (let index = 0; index < 40_000; index++) {
    records.push(createRecord(records[index * 3].value + step));
  }
  collect();
  return records.reduce((sum, record) => sum + record.history[0] + record.label.length, 0);
};
