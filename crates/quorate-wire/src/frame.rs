//! The frames that a packet delivers, and their general encoding: a [`Message`], or a tag and a
//! [`Heartbeat`], a [`FeePayerReport`] or a [`SpendingReport`].

use quorate_rules::{EpochKnowledge, FeePayerReport};

use crate::{DecodeError, DocumentMessage, GapMessage, Heartbeat, Message, SpendingReport, decode_value, encode_value};

/// No variant of [`Message`] has one of these tags.
const HEARTBEAT_TAG: u8 = 0x7f;
const DOCUMENT_TAG: u8 = 0x7c;
const EPOCHS_TAG: u8 = 0x78;
const GAP_TAG: u8 = 0x79;
const FEE_PAYERS_TAG: u8 = 0x70;
const SPENDING_TAG: u8 = 0x71;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Frame {
    Message(Message),
    /// Boxed, because it would double the size of every frame.
    Heartbeat(Box<Heartbeat>),
    Document(Box<DocumentMessage>),
    Epochs(Box<EpochKnowledge>),
    Gap(Box<GapMessage>),
    FeePayers(FeePayerReport),
    Spending(SpendingReport),
}

impl Frame {
    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Message(message) => encode_value(message, output),
            Self::Document(message) => encode_value(&(DOCUMENT_TAG, message), output),
            Self::Epochs(epochs) => encode_value(&(EPOCHS_TAG, epochs), output),
            Self::Gap(message) => encode_value(&(GAP_TAG, message), output),
            Self::FeePayers(report) => encode_value(&(FEE_PAYERS_TAG, report), output),
            Self::Spending(report) => encode_value(&(SPENDING_TAG, report), output),
            Self::Heartbeat(heartbeat) => encode_value(&(HEARTBEAT_TAG, heartbeat), output),
        }
    }
}

/// Decodes one frame from the start of `input`, and advances `input` past it.
pub fn decode_frame(input: &mut &[u8], executor_count: usize) -> Result<Frame, DecodeError> {
    if let [HEARTBEAT_TAG, rest @ ..] = *input {
        *input = rest;
        return decode_value(input).map(Frame::Heartbeat);
    }
    if let [DOCUMENT_TAG, rest @ ..] = *input {
        *input = rest;
        return decode_value(input).map(Frame::Document);
    }
    if let [EPOCHS_TAG, rest @ ..] = *input {
        *input = rest;
        return decode_value(input).map(Frame::Epochs);
    }
    if let [GAP_TAG, rest @ ..] = *input {
        *input = rest;
        return decode_value(input).map(Frame::Gap);
    }
    if let [FEE_PAYERS_TAG, rest @ ..] = *input {
        *input = rest;
        return decode_value(input).map(Frame::FeePayers);
    }
    if let [SPENDING_TAG, rest @ ..] = *input {
        *input = rest;
        return decode_value(input).map(Frame::Spending);
    }
    let message: Message = decode_value(input)?;
    message.validate(executor_count)?;
    Ok(Frame::Message(message))
}
