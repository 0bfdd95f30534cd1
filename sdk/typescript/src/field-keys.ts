/** The keys with which fields start on the wire, from the generated descriptors. */

import { type DescField, type DescMessage, ScalarType } from "@bufbuild/protobuf";

const VARINT = 0;
const LENGTH_DELIMITED = 2;

/** The messages of the streaming call have only varint and length-delimited fields. A list of varints is packed. */
export function listFieldKeys<Schema extends DescMessage>(schema: Schema): Record<keyof Schema["field"], number> {
  const getWireType = ({ fieldKind, scalar }: DescField) =>
    fieldKind === "scalar" && scalar !== ScalarType.STRING && scalar !== ScalarType.BYTES ? VARINT : LENGTH_DELIMITED;
  const entries = schema.fields.map((field) => [field.localName, (field.number << 3) | getWireType(field)]);
  return Object.fromEntries(entries) as Record<keyof Schema["field"], number>;
}
