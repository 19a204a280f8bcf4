;; Counts its calls and outputs the count. A payload of 1 byte traps, one of 8 bytes sets a timer,
;; and one that starts with a process id sends its remainder to that process.
(module
  (import "veract" "read_payload" (func $read_payload (param i32)))
  (import "veract" "send" (func $send (param i32 i32 i32)))
  (import "veract" "set_timer" (func $set_timer (param i64)))
  (import "veract" "write_output" (func $write_output (param i32 i32)))
  (memory (export "memory") 1)
  (global $count (mut i32) (i32.const 0))
  (func (export "veract_handle") (param $kind i32) (param $length i32)
    (call $read_payload (i32.const 1024))
    (global.set $count (i32.add (global.get $count) (i32.const 1)))
    (i32.store (i32.const 0) (global.get $count))
    (i32.store offset=8
      (i32.and (i32.mul (global.get $count) (i32.const 20480)) (i32.const 65535))
      (global.get $count))
    (if (i32.eq (local.get $length) (i32.const 1)) (then unreachable))
    (if (i32.eq (local.get $length) (i32.const 8))
      (then (call $set_timer (i64.load (i32.const 1024)))))
    (if (i32.ge_u (local.get $length) (i32.const 24))
      (then (call $send (i32.const 1024) (i32.const 1048)
                        (i32.sub (local.get $length) (i32.const 24)))))
    (call $write_output (i32.const 0) (i32.const 4))))
