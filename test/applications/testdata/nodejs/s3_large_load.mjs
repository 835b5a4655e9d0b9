import { GetObjectCommand, S3Client } from "@aws-sdk/client-s3";

const s3 = new S3Client({ forcePathStyle: true });
const getObject = (key) => s3.send(new GetObjectCommand({ Bucket: "shop", Key: key }));
const catalog = await (await getObject("catalog")).Body.transformToByteArray();

export async function handler() {
  const response = await getObject("settings");
  return { equal: [catalog.length, catalog.at(-1), await response.Body.transformToString()], unique: [response.Metadata.invocation] };
}
