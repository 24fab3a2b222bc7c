with decoded as (
    select *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)', topic0, topic1, topic2, topic3, data) as evt
    from logs
    where address = 0xdac17f958d2ee523a2206206994597c13d831ec7 or address = 0xa0b86991c6218b36c1d19d4a2e9eb0ce3606eb48
),

payments as (
    select
        block_number,
        transaction_hash,
        case when address = 0xdac17f958d2ee523a2206206994597c13d831ec7 then 'USDT' else 'USDC' end as symbol,
        hex(evt.from) as payer,
        hex(evt.to) as payee,
        uint256_to_double(evt.value) * 1e-6 as amount
    from decoded
    where evt is not null
        and not exists (
            select 1 from logs as swaps
            where swaps.block_number = decoded.block_number
                and swaps.transaction_index = decoded.transaction_index
                and swaps.topic0 = 0xc42079f94a6350d7e6235f29174924f928cc2ac818eb64fed8004e115fbcca67
        )

    union all

    select block_number, transaction_hash, 'ETH', hex(from_address), hex(to_address), value_f64 * 1e-18
    from transactions
    where n_input_bytes = 0 and value_f64 > 0 and success
)

select payments.*, to_timestamp(blocks.timestamp) as block_time
from payments
inner join blocks on payments.block_number = blocks.block_number
