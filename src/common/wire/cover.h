// What version 2 puts round each message, by which a client measures its radio and has it protected.
#pragma once

#include "wire/datagram.h"
#include "wire/messages.h"

namespace harborline::wire {

// Which of the other end's latest datagrams have not come.
struct Receipt {
  static constexpr int kWidth = 32;

  std::uint16_t highest = 0;  // The low bits of the highest counter.
  std::uint32_t missing = 0;  // Bit n is the counter n behind that.

  // A gap that is wider than the receipt is an outage or another counter's, and no spare would have helped.
  void note(std::uint32_t counter) {
    const int ahead = static_cast<std::int16_t>(counter - highest);
    if (std::abs(ahead) >= kWidth) return start_at(counter);
    if (ahead > 0) {
      *this = {static_cast<std::uint16_t>(counter), missing << ahead | ((1U << ahead) - 2)};
    } else {
      missing &= ~(1U << -ahead);
    }
  }
  void start_at(std::uint32_t counter) { *this = {static_cast<std::uint16_t>(counter)}; }

  void fields(auto& io) { io(highest, Varint{missing}); }
};

// Ahead of a request.
struct RequestCover {
  Protection for_answer;
  std::optional<std::uint16_t> base;  // The low bits of the sequence that it is a delta on.

  void fields(auto& io) {
    auto& [loss_steps, is_only_try, spread_ms] = for_answer;
    auto first = static_cast<std::uint8_t>(loss_steps | is_only_try << 5 | (spread_ms > 0) << 6 |
                                           base.has_value() << 7);
    io(first);
    if ((first & 0x40) != 0) io(spread_ms);
    if constexpr (std::is_same_v<decltype(io), Reader&>) {
      for_answer = {static_cast<std::uint8_t>(first & Protection::kMostLossSteps), (first & 0x20) != 0,
                    std::min(spread_ms, Protection::kLongestSpreadMs)};
      base = (first & 0x80) != 0 ? std::optional<std::uint16_t>(0) : std::nullopt;
    }
    if (base) io(*base);
  }
};

// Ahead of an answer.
struct AnswerCover {
  std::optional<Ticket> ticket;  // Unless the request had it.
  bool is_base = false;          // The node keeps the request, so that a later one may be a delta on it.
  Receipt receipt;
  std::uint8_t at_node_ms = 0;  // From the request's arrival until now. The highest value is unknown.

  void fields(auto& io) {
    bool has_ticket = ticket.has_value();
    flag_byte(io, has_ticket, is_base);
    if (has_ticket) io(ticket.emplace(ticket.value_or(Ticket{})));
    io(receipt, at_node_ms);
  }
};

}  // namespace harborline::wire
