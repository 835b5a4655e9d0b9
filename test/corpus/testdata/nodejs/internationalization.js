// Reads ICU data that the snapshot has touched only in part.
const LOCALES = ["de", "ja", "ar", "sv", "hi"];
const collator = new Intl.Collator("sv");

exports.handler = async (step) => {
  const locale = LOCALES[step % LOCALES.length];
  const date = new Intl.DateTimeFormat(locale, { dateStyle: "full", timeZone: "Asia/Tokyo" }).format(1e12);
  return [date, (1234567.89).toLocaleString(locale), ["ä", "z", "a"].sort(collator.compare)];
};
