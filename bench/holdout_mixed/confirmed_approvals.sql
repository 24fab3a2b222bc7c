with calls as (
    select *, decode_call('approve(address spender, uint256 amount)', action_input) as args
    from traces
    where action_call_type = 'call' and error is null
),

events as (
    select *, decode_event('Approval(address indexed owner, address indexed spender, uint256 value)', topic0, topic1, topic2, topic3, data) as evt
    from logs
),

last_events as (
    select block_number, transaction_index, address, log_index, evt.owner as owner, evt.spender as spender
    from events
    where evt is not null
    qualify row_number() over (partition by block_number, transaction_index, address order by log_index desc) = 1
)

select
    calls.block_number,
    calls.transaction_hash,
    calls.trace_address,
    last_events.log_index,
    calls.action_to as token_address,
    calls.action_from as caller,
    last_events.owner,
    last_events.spender,
    calls.args['amount'] as allowance
from calls
inner join last_events
    on calls.block_number = last_events.block_number
    and calls.transaction_index = last_events.transaction_index
    and calls.action_to = last_events.address
where calls.args is not null
