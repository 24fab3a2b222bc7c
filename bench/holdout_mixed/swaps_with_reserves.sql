with swaps as (
    select block_number, log_index, transaction_hash, address,
        decode_event('Swap(address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out, uint256 amount1Out, address indexed to)', topic0, topic1, topic2, topic3, data) as evt
    from logs
),

syncs as (
    select block_number, log_index, address,
        decode_event('Sync(uint112 reserve0, uint112 reserve1)', topic0, topic1, topic2, topic3, data) as evt
    from logs
),

final as (
    select
        swaps.block_number,
        to_timestamp(blocks.timestamp) as block_time,
        swaps.transaction_hash,
        swaps.log_index,
        swaps.address as pair,
        swaps.evt['amount1_in'] as amount1_in,
        swaps.evt['amount1_out'] as amount1_out,
        uint256_to_double(syncs.evt['reserve0']) as reserve0,
        uint256_to_double(syncs.evt['reserve1']) as reserve1
    from swaps
    inner join syncs
        on swaps.block_number = syncs.block_number
        and swaps.address = syncs.address
        and swaps.log_index = syncs.log_index + 1
    inner join blocks on swaps.block_number = blocks.block_number
    where swaps.evt is not null and syncs.evt is not null
)

select * from final
