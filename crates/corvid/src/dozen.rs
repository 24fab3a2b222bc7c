//! The twelve decoders of the benchmark, and the row that each must give for each fact.

use alloy_primitives::{I256, U256};
use rayon::prelude::*;

use crate::chain::Chain;
use crate::digest::{Digest, Digests, Row};
use crate::draw::{Word, address};
use crate::events::Kind;
use crate::logs::{Log, Source};
use Column::*;

/// A SQL function over a source named `logs`.
#[derive(Clone, Copy, Debug)]
pub struct Decoder {
    pub name: &'static str,
    pub sql: &'static str,
    kind: Kind,
    keeps: fn(&[Word]) -> bool,
    /// Those besides `block_number`, `log_index` and `transaction_hash`.
    columns: &'static [Column],
}

/// A column's name, and which of the event's arguments it comes from.
#[derive(Clone, Copy, Debug)]
enum Column {
    Emitter(&'static str),
    TransactionIndex,
    Address(&'static str, usize),
    Exact(&'static str, usize),
    Unsigned(&'static str, usize),
    Signed(&'static str, usize),
    /// An integer or boolean that fits 32 bits.
    Small(&'static str, usize),
    /// Whether every byte of the argument is the given one.
    Filled(&'static str, usize, u8),
    /// The argument as a double, over 10^18.
    WholeTokens(&'static str, usize),
}

macro_rules! decoder {
    ($folder:literal / $name:literal, $kind:ident, $columns:expr) => {
        Decoder {
            name: $name,
            sql: include_str!(concat!("../../../", $folder, "/", $name, ".sql")),
            kind: Kind::$kind,
            keeps: |_| true,
            columns: &$columns,
        }
    };
}

#[rustfmt::skip]
pub const ERC20_TRANSFERS: Decoder = decoder!("examples" / "erc20_transfers", Erc20Transfer, [
    Emitter("token"), Address("sender", 0), Address("recipient", 1),
    Exact("amount", 2), Unsigned("amount_f64", 2),
]);

#[rustfmt::skip]
pub const UNISWAP_V3_SWAPS: Decoder = decoder!("examples" / "uniswap_v3_swaps", UniswapV3Swap, [
    Emitter("pool"), Address("sender", 0), Address("recipient", 1),
    Exact("amount0", 2), Signed("amount0_f64", 2), Exact("amount1", 3), Signed("amount1_f64", 3),
    Exact("sqrt_price_x96", 4), Unsigned("sqrt_price_x96_f64", 4),
    Exact("liquidity", 5), Unsigned("liquidity_f64", 5), Small("tick", 6),
]);

/// Three that keep about 45% of the logs, then nine that keep about 5%.
#[rustfmt::skip]
pub const DOZEN: [Decoder; 12] = [
    ERC20_TRANSFERS,
    decoder!("bench/dozen" / "erc20_ledger", Erc20Transfer, [
        TransactionIndex, Emitter("token"), Address("debited", 0), Address("credited", 1),
        Exact("amount", 2), Filled("is_mint", 0, 0), Filled("is_burn", 1, 0),
    ]),
    Decoder {
        keeps: |values| values[0] != values[1] && values[2] != [0; 32],
        ..decoder!("bench/dozen" / "erc20_payments", Erc20Transfer, [
            Emitter("token"), Address("payer", 0), Address("payee", 1),
            Exact("amount", 2), WholeTokens("whole_tokens", 2),
        ])
    },
    UNISWAP_V3_SWAPS,
    decoder!("bench/dozen" / "erc20_approvals", Erc20Approval, [
        Emitter("token"), Address("owner", 0), Address("spender", 1),
        Exact("allowance", 2), Unsigned("allowance_f64", 2), Filled("is_unlimited", 2, 0xff),
    ]),
    decoder!("bench/dozen" / "uniswap_v3_mints", UniswapV3Mint, [
        Emitter("pool"), Address("sender", 0), Address("owner", 1),
        Small("tick_lower", 2), Small("tick_upper", 3), Exact("liquidity", 4), Unsigned("liquidity_f64", 4),
        Exact("amount0", 5), Unsigned("amount0_f64", 5), Exact("amount1", 6), Unsigned("amount1_f64", 6),
    ]),
    decoder!("bench/dozen" / "uniswap_v2_swaps", UniswapV2Swap, [
        Emitter("pair"), Address("sender", 0), Address("recipient", 5),
        Exact("amount0_in", 1), Unsigned("amount0_in_f64", 1), Exact("amount1_in", 2), Unsigned("amount1_in_f64", 2),
        Exact("amount0_out", 3), Unsigned("amount0_out_f64", 3), Exact("amount1_out", 4), Unsigned("amount1_out_f64", 4),
    ]),
    decoder!("bench/dozen" / "curve_exchanges", CurveExchange, [
        Emitter("pool"), Address("buyer", 0),
        Exact("sold_id", 1), Exact("tokens_sold", 2), Unsigned("tokens_sold_f64", 2),
        Exact("bought_id", 3), Exact("tokens_bought", 4), Unsigned("tokens_bought_f64", 4),
    ]),
    decoder!("bench/dozen" / "balancer_swaps", BalancerSwap, [
        Emitter("vault"), Exact("pool_id", 0), Address("token_in", 1), Address("token_out", 2),
        Exact("amount_in", 3), Unsigned("amount_in_f64", 3), Exact("amount_out", 4), Unsigned("amount_out_f64", 4),
    ]),
    decoder!("bench/dozen" / "vault_withdrawals", VaultWithdrawal, [
        Emitter("vault"), Address("sender", 0), Address("receiver", 1), Address("owner", 2),
        Exact("assets", 3), Unsigned("assets_f64", 3), Exact("shares", 4), Unsigned("shares_f64", 4),
    ]),
    decoder!("bench/dozen" / "aave_liquidations", AaveLiquidation, [
        Emitter("pool"), Address("collateral_asset", 0), Address("debt_asset", 1), Address("borrower", 2),
        Exact("debt", 3), Unsigned("debt_f64", 3), Exact("collateral", 4), Unsigned("collateral_f64", 4),
        Address("liquidator", 5), Small("receive_a_token", 6),
    ]),
    decoder!("bench/dozen" / "user_operations", UserOperation, [
        Emitter("entry_point"), Exact("user_op_hash", 0), Address("sender", 1), Address("paymaster", 2),
        Exact("nonce", 3), Small("success", 4),
        Exact("gas_cost", 5), Unsigned("gas_cost_f64", 5), Exact("gas_used", 6), Unsigned("gas_used_f64", 6),
    ]),
];

impl Decoder {
    pub fn named(name: &str) -> Option<Self> {
        DOZEN.into_iter().find(|decoder| decoder.name == name)
    }

    /// Columns that are passed through stay hex text if the source's are.
    fn row(&self, log: &Log, hex: bool) -> Row {
        let passed = |row: Row, name, bytes: &[u8]| match hex {
            true => row.bytes(name, const_hex::encode_prefixed(bytes).as_bytes()),
            false => row.bytes(name, bytes),
        };
        let unsigned = |index: usize| U256::from_be_bytes(log.values[index]);
        let row = passed(Row::default(), "transaction_hash", &log.at.transaction_hash)
            .integer("block_number", log.at.block)
            .integer("log_index", log.at.log_index);
        self.columns.iter().fold(row, |row, column| match *column {
            Emitter(name) => passed(row, name, address(&log.emitter)),
            TransactionIndex => row.integer("transaction_index", log.at.transaction_index),
            Address(name, index) => row.bytes(name, address(&log.values[index])),
            Exact(name, index) => row.bytes(name, &log.values[index]),
            Unsigned(name, index) => row.double(name, unsigned(index).into()),
            Signed(name, index) => {
                let value = I256::from_raw(unsigned(index));
                let size = f64::from(value.unsigned_abs());
                row.double(name, if value.is_negative() { -size } else { size })
            }
            Small(name, index) => row.integer(name, I256::from_raw(unsigned(index)).as_i32()),
            Filled(name, index, byte) => row.integer(name, log.values[index] == [byte; 32]),
            WholeTokens(name, index) => row.double(name, f64::from(unsigned(index)) / 1e18),
        })
    }
}

impl Chain {
    /// What `decoder` must give, computed without reading or writing a file.
    pub fn expected(&self, decoder: &Decoder) -> Digests {
        self.expected_of_each(&[*decoder]).remove(0)
    }

    /// As [`Self::expected`] for each of `decoders`, in one pass over the chain.
    pub fn expected_of_each(&self, decoders: &[Decoder]) -> Vec<Digests> {
        self.expected_in(decoders, |_| true)
    }

    /// As [`Self::expected_of_each`], of some blocks only.
    pub fn expected_in(&self, decoders: &[Decoder], has_block: fn(u32) -> bool) -> Vec<Digests> {
        let source = Source::new(self.seed);
        let bundles = self.plan().into_iter().par_bridge().map(|bundle| {
            let mut digests = vec![Digest::default(); decoders.len()];
            for log in source.logs(bundle, false).filter(|log| has_block(log.at.block)) {
                for (decoder, digest) in decoders.iter().zip(&mut digests) {
                    if decoder.kind == log.event.kind && (decoder.keeps)(&log.values) {
                        digest.add(decoder.row(&log, self.hex));
                    }
                }
            }
            (bundle.first_block, digests)
        });
        let bundles: Vec<_> = bundles.collect();
        let of_one = |index: usize| {
            let all = bundles.iter().map(|(first_block, digests)| (*first_block, digests[index]));
            all.filter(|(_, digest)| digest.rows > 0).collect()
        };
        (0..decoders.len()).map(of_one).collect()
    }
}
