package wire

// BackupIntentName takes the place of the function in a backup's intent. While one is open, every retired
// version stays a root, and so the catalog also keeps the record of every deleted function.
const BackupIntentName = "(backup)"
