;; Interprets its payload as a list of 16-byte commands: an operation and three u32 arguments.
;; Addresses 0..80 hold the context and the payload starts at 1024. A timer runs the commands that
;; an earlier message copied to 512..1024.
(module
  (import "veract" "read_context" (func $read_context (param i32)))
  (import "veract" "read_payload" (func $read_payload (param i32)))
  (import "veract" "send" (func $send (param i32 i32 i32)))
  (import "veract" "spawn" (func $spawn (param i32 i32 i32 i32 i32)))
  (import "veract" "set_timer" (func $set_timer (param i64)))
  (import "veract" "write_output" (func $write_output (param i32 i32)))
  (import "veract" "abort" (func $abort (param i32 i32)))
  (memory (export "memory") 1)
  (data (i32.const 8190) "module image")
  (global $start_count (mut i32) (i32.const 0))
  (global $constant i32 (i32.const 5))
  (global $commit_count (mut i64) (i64.const 100))
  (start $start)

  (func $start
    (global.set $start_count (i32.add (global.get $start_count) (i32.const 1))))

  (func $recurse (param $depth i32)
    (if (local.get $depth) (then (call $recurse (i32.sub (local.get $depth) (i32.const 1))))))

  (func $run_command (param $operation i32) (param $a i32) (param $b i32) (param $c i32)
    block $trap block $store block $fill block $copy block $grow block $output block $send
    block $spawn block $timer block $abort block $spin block $recurse block $load block $context
    block $status
      (br_table $trap $store $fill $copy $grow $output $send $spawn $timer $abort $spin $recurse
                $load $context $status $trap (local.get $operation))
    end $status
      (i32.store (i32.const 96) (memory.size))
      (i32.store (i32.const 100) (global.get $start_count))
      (i64.store (i32.const 104) (global.get $commit_count))
      (return (call $write_output (i32.const 96) (i32.const 16)))
    end $context
      (return (call $read_context (local.get $a)))
    end $load
      (return (drop (i64.load (local.get $a))))
    end $recurse
      (return (call $recurse (local.get $a)))
    end $spin
      (loop $next (br_if $next (local.tee $a (i32.sub (local.get $a) (i32.const 1)))))
      return
    end $abort
      (return (call $abort (local.get $a) (local.get $b)))
    end $timer
      (return (call $set_timer (i64.extend_i32_u (local.get $a))))
    end $spawn ;; The module hash is at $a, followed by $c bytes of init payload.
      (return (call $spawn (local.get $a) (local.get $b) (i32.add (local.get $a) (i32.const 32))
                           (local.get $c) (i32.const 128)))
    end $send ;; The target is at $a, followed by $b bytes of payload. Sends $c times.
      (loop $next
        (call $send (local.get $a) (i32.add (local.get $a) (i32.const 24)) (local.get $b))
        (br_if $next (local.tee $c (i32.sub (local.get $c) (i32.const 1)))))
      return
    end $output
      (return (call $write_output (local.get $a) (local.get $b)))
    end $grow
      (return (i32.store (i32.const 88) (memory.grow (local.get $a))))
    end $copy
      (return (memory.copy (local.get $a) (local.get $b) (local.get $c)))
    end $fill
      (return (memory.fill (local.get $a) (local.get $b) (local.get $c)))
    end $store
      (return (i64.store offset=3 (i32.sub (local.get $a) (i32.const 3))
        (i64.or (i64.extend_i32_u (local.get $b))
                (i64.shl (i64.extend_i32_u (local.get $c)) (i64.const 32)))))
    end $trap
    unreachable)

  (func (export "veract_handle") (param $kind i32) (param $length i32)
    (local $cursor i32)
    (call $read_context (i32.const 0))
    (call $read_payload (i32.const 1024))
    (global.set $commit_count (i64.add (global.get $commit_count) (i64.const 1)))
    (local.set $cursor
      (select (i32.const 512) (i32.const 1024) (i32.eq (local.get $kind) (i32.const 2))))
    ;; Operation 0 ends the list.
    (loop $next
      (br_if 1 (i32.eqz (i32.load (local.get $cursor))))
      (call $run_command (i32.load (local.get $cursor)) (i32.load offset=4 (local.get $cursor))
        (i32.load offset=8 (local.get $cursor)) (i32.load offset=12 (local.get $cursor)))
      (local.set $cursor (i32.add (local.get $cursor) (i32.const 16)))
      (br $next))))
