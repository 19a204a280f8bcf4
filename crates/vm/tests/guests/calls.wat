;; Interprets its payload, which starts at 1024, as a list of host calls. Each has nine u32 words: the
;; operation, the call kinds in which it runs as a bit mask, a repeat count, a stride that each
;; repetition adds to the first argument, and five arguments. A reply outputs its payload.
(module
  (import "veract" "read_payload" (func $read_payload (param i32)))
  (import "veract" "write_output" (func $write_output (param i32 i32)))
  (import "veract" "abort" (func $abort (param i32 i32)))
  (import "veract" "send" (func $send (param i32 i32 i32)))
  (import "veract" "spawn" (func $spawn (param i32 i32 i32 i32 i32)))
  (import "veract" "set_timer" (func $set_timer (param i64)))
  (import "veract" "spawn_controlled" (func $spawn_controlled (param i32 i32 i32 i32 i32)))
  (import "veract" "control" (func $control (param i32 i32 i32)))
  (import "veract" "request_reply" (func $request_reply (param i32 i32 i32)))
  (import "veract" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
  (import "veract" "start_timer" (func $start_timer (param i64 i32 i32 i32)))
  (import "veract" "cancel_timer" (func $cancel_timer (param i32 i32)))
  (import "veract" "write_state" (func $write_state (param i32 i32)))
  (import "veract" "read_state_size" (func $read_state_size (param i32)))
  (import "veract" "read_state" (func $read_state (param i32 i32 i32)))
  (memory (export "memory") 1)
  (start $start)

  ;; Address 0 counts the runs of the start function.
  (func $start (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1))))

  (func $run_call (param $operation i32) (param $index i32)
    (param $a i32) (param $b i32) (param $c i32) (param $d i32) (param $e i32)
    block $output block $abort block $send block $spawn block $set_timer block $spawn_controlled
    block $control block $request_reply block $emit_event block $start_timer block $cancel_timer
    block $write_state block $read_state_size block $read_state
      (br_table $output $abort $send $spawn $set_timer $spawn_controlled $control $request_reply
                $emit_event $start_timer $cancel_timer $write_state $read_state_size $read_state
                (local.get $operation))
    end (return (call $read_state (local.get $a) (local.get $b) (local.get $c)))
    end (return (call $read_state_size (local.get $a)))
    end (return (call $write_state (local.get $a) (local.get $b)))
    end (return (call $cancel_timer (local.get $a) (local.get $b)))
    ;; The wake time is $e plus the low 16 bits of $a. The ids are consecutive from $d.
    end (return (call $start_timer
      (i64.extend_i32_u (i32.add (local.get $e) (i32.and (local.get $a) (i32.const 0xffff))))
      (local.get $b) (local.get $c) (i32.add (local.get $d) (i32.shl (local.get $index) (i32.const 4)))))
    end (return (call $emit_event (local.get $a) (local.get $b) (local.get $c) (local.get $d)))
    end (return (call $request_reply (local.get $a) (local.get $b) (local.get $c)))
    end (return (call $control (local.get $a) (local.get $b) (local.get $c)))
    end (return (call $spawn_controlled (local.get $a) (local.get $b) (local.get $c) (local.get $d) (local.get $e)))
    end (return (call $set_timer (i64.extend_i32_u (local.get $a))))
    end (return (call $spawn (local.get $a) (local.get $b) (local.get $c) (local.get $d) (local.get $e)))
    end (return (call $send (local.get $a) (local.get $b) (local.get $c)))
    end (return (call $abort (local.get $a) (local.get $b)))
    end (call $write_output (local.get $a) (local.get $b)))

  (func (export "veract_handle") (param $kind i32) (param $length i32)
    (local $cursor i32) (local $index i32)
    (call $read_payload (local.tee $cursor (i32.const 1024)))
    (if (i32.eq (local.get $kind) (i32.const 6))
      (then (return (call $write_output (i32.const 1024) (local.get $length)))))
    (loop $next
      ;; The end of the payload, or a mask of 0, ends the list.
      (br_if 1 (i32.gt_u (local.get $cursor) (i32.add (local.get $length) (i32.const 988))))
      (br_if 1 (i32.eqz (i32.load offset=4 (local.get $cursor))))
      (local.set $index (i32.const 0))
      (if (i32.and (i32.load offset=4 (local.get $cursor)) (i32.shl (i32.const 1) (local.get $kind)))
        (then (loop $repeat
          (call $run_call (i32.load (local.get $cursor)) (local.get $index)
            (i32.add (i32.load offset=16 (local.get $cursor))
                     (i32.mul (local.get $index) (i32.load offset=12 (local.get $cursor))))
            (i32.load offset=20 (local.get $cursor)) (i32.load offset=24 (local.get $cursor))
            (i32.load offset=28 (local.get $cursor)) (i32.load offset=32 (local.get $cursor)))
          (br_if $repeat (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1)))
                                   (i32.load offset=8 (local.get $cursor)))))))
      (local.set $cursor (i32.add (local.get $cursor) (i32.const 36)))
      (br $next))))
