quorate_layer(messaging quorate_base lib::absl
              ORDER post trail gap_detector ledger frames host rounds wires audience hub publisher outbox listener exchange)
