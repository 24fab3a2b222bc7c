with weth as (
    select * from logs where address = 0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2
),

deposits as (
    select block_number, log_index, decode_event('Deposit(address indexed dst, uint256 wad)', topic0, topic1, topic2, topic3, data) as evt
    from weth
),

withdrawals as (
    select block_number, log_index, decode_event('Withdrawal(address indexed src, uint256 wad)', topic0, topic1, topic2, topic3, data) as evt
    from weth
),

changes as (
    select block_number, log_index, evt.dst as account, uint256_to_decimal(evt.wad, 18) as delta
    from deposits where evt is not null
    union all
    select block_number, log_index, evt.src as account, -uint256_to_decimal(evt.wad, 18) as delta
    from withdrawals where evt is not null
)

select
    block_number,
    log_index,
    hex(account) as account,
    delta,
    sum(delta) over (partition by block_number, account order by log_index) as change_in_block
from changes
