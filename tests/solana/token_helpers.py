"""Instructions of the SPL Token program."""

import struct

from solana_helpers import CONFIRMED, SOL, Node
from solders.instruction import AccountMeta, Instruction
from solders.keypair import Keypair
from solders.pubkey import Pubkey
from solders.system_program import create_account
from solders.token import ID as TOKEN_PROGRAM

MINT_BYTES, ACCOUNT_BYTES = 82, 165
TRANSFER, MINT_TO, INITIALIZE_ACCOUNT_3, INITIALIZE_MINT_2 = 3, 7, 18, 20


def build_allocation(funder: Keypair, account: Keypair, space: int) -> Instruction:
    addresses = {"from_pubkey": funder.pubkey(), "to_pubkey": account.pubkey(), "owner": TOKEN_PROGRAM}
    return create_account({**addresses, "lamports": SOL // 100, "space": space})


def build_amount_instruction(tag: int, first: Pubkey, second: Pubkey, authority: Pubkey, amount: int) -> Instruction:
    accounts = [AccountMeta(first, False, True), AccountMeta(second, False, True), AccountMeta(authority, True, False)]
    return Instruction(TOKEN_PROGRAM, struct.pack("<BQ", tag, amount), accounts)


def build_token_transfer(source: Pubkey, destination: Pubkey, owner: Pubkey, amount: int) -> Instruction:
    return build_amount_instruction(TRANSFER, source, destination, owner, amount)


def create_mint(node: Node, funder: Keypair) -> Pubkey:
    mint = Keypair()
    data = bytes([INITIALIZE_MINT_2, 0]) + bytes(funder.pubkey()) + b"\0"
    initialize = Instruction(TOKEN_PROGRAM, data, [AccountMeta(mint.pubkey(), False, True)])
    node.run_transaction([build_allocation(funder, mint, MINT_BYTES), initialize], [funder, mint])
    return mint.pubkey()


def create_token_account(node: Node, funder: Keypair, mint: Pubkey, owner: Pubkey, amount: int) -> Pubkey:
    account = Keypair()
    accounts = [AccountMeta(account.pubkey(), False, True), AccountMeta(mint, False, False)]
    instructions = [
        build_allocation(funder, account, ACCOUNT_BYTES),
        Instruction(TOKEN_PROGRAM, bytes([INITIALIZE_ACCOUNT_3]) + bytes(owner), accounts),
        build_amount_instruction(MINT_TO, mint, account.pubkey(), funder.pubkey(), amount),
    ]
    node.run_transaction(instructions, [funder, account])
    return account.pubkey()


def get_token_balance(node: Node, account: Pubkey) -> int:
    return int(node.call_method("getTokenAccountBalance", str(account), CONFIRMED)["value"]["amount"])
