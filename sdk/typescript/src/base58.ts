/** Base58 for signatures. `bs58` divides byte by byte, which takes longer than all other work on an answer. */

const DIGITS = Buffer.from("123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz");
const BASE = DIGITS.length;
/** The most digits whose value is a 31-bit integer. */
const GROUP_LENGTH = 5;
const GROUP_BASE = BASE ** GROUP_LENGTH;

export function encodeBase58(bytes: Uint8Array): string {
  // Least significant first. Two bytes at a time keep each product below 2^53.
  const groups: number[] = [];
  for (let index = -(bytes.length % 2); index < bytes.length; index += 2) {
    let carry = (index < 0 ? 0 : bytes[index]! << 8) | bytes[index + 1]!;
    for (let groupIndex = 0; groupIndex < groups.length; groupIndex++) {
      const value = groups[groupIndex]! * 0x1_0000 + carry;
      carry = Math.floor(value / GROUP_BASE);
      groups[groupIndex] = (value - carry * GROUP_BASE) | 0;
    }
    if (carry > 0) groups.push(carry);
  }
  const text = Buffer.allocUnsafe(bytes.length + groups.length * GROUP_LENGTH);
  let start = text.length;
  for (let group of groups) {
    for (let count = 0; count < GROUP_LENGTH; count++, group = (group / BASE) | 0)
      text[--start] = DIGITS[group % BASE]!;
  }
  while (text[start] === DIGITS[0]) start++;
  for (let index = 0; bytes[index] === 0; index++) text[--start] = DIGITS[0]!;
  return text.toString("latin1", start);
}
