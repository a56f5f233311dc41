#include "console/decision.h"

#include <atomic>
#include <thread>

#include "base/contains.h"
#include "base/error.h"
#include "base/utc.h"

namespace harborline::console {
namespace {

// Each order waits for a commit. More at once finish a long list sooner, and ask more of the nodes.
constexpr std::size_t kOrdersAtOnce = 32;

struct Order {
  FlagId flag;                   // A clearing's is the latest of those named.
  std::vector<Outcome*> covers;  // It decides these.
  std::vector<std::uint32_t> serials;
};

// Throws Error if the order would also clear a flag that the operator must name, and did not.
void check_unnamed_flags(Desk& desk, const Decision& decision, const Ledger& ledger, const Order& order) {
  const auto refuse = [&](std::uint32_t serial, std::string_view why) {
    throw Error("clearing takes all of a vehicle's flags, and {}-{} was not chosen though {}",
                desk.registry().name_of(order.flag.vehicle), serial, why);
  };
  for (const LedgerFlag& flag : ledger.flags) {
    const std::uint32_t serial = flag.record.serial;
    if (flag.record.vehicle != order.flag.vehicle || flag.is_closed() || contains(order.serials, serial))
      continue;
    if (flag.state == FlagState::kConfirmed) refuse(serial, "it is confirmed as a real lie");
    if (!decision.clears_earlier || serial > order.flag.serial) refuse(serial, "it is open too");
    if (!ledger.silent.empty()) refuse(serial, "a region that is silent may have its confirmation");
  }
}

void send(Desk& desk, const Decision& decision, const Ledger& ledger, const Order& order) try {
  const auto [vehicle, serial] = order.flag;
  if (decision.kind != FlagEventKind::kCleared) {
    desk.order(vehicle,
               host::HoldFlag{vehicle, serial, decision.reason, decision.kind == FlagEventKind::kConfirmed});
    return;
  }
  check_unnamed_flags(desk, decision, ledger, order);
  desk.order(vehicle, host::ClearFlags{vehicle, serial, decision.reason});
} catch (const std::exception& error) {
  for (Outcome* outcome : order.covers) outcome->failure = error.what();
}

// The record has the last word: an answer may have been lost, or another operator may have come first.
void settle(const LedgerFlag& flag, const Decision& decision, const std::string& operator_name,
            Outcome& outcome) {
  const auto is_own = [&](const FlagEvent& event) {
    return event.kind == decision.kind && event.by == operator_name && event.reason == decision.reason;
  };
  if (std::ranges::any_of(flag.history, is_own) && (!flag.is_closed() || is_own(flag.history.back()))) {
    outcome.failure.clear();
  } else if (flag.state == FlagState::kWorkedOff) {
    outcome.failure = fmt::format("it was already worked off, at {}", utc_text(flag.history.back().time));
  } else if (flag.state == FlagState::kCleared) {
    const FlagEvent& event = flag.history.back();
    outcome.failure = fmt::format("it was already cleared by {} at {}, with the reason: {}", event.by,
                                  utc_text(event.time), event.reason);
  }
}

std::vector<Order> orders_for(Desk& desk, FlagEventKind kind, std::vector<Outcome>& outcomes) {
  std::map<std::pair<VehicleId, std::uint32_t>, Order> orders;
  for (Outcome& outcome : outcomes) {
    const auto flag = desk.flag_named(outcome.flag);
    if (!flag) {
      outcome.failure = fmt::format("'{}' is not a flag's id, such as v17-1", outcome.flag);
      continue;
    }
    Order& order = orders[{flag->vehicle, kind == FlagEventKind::kCleared ? 0 : flag->serial}];
    order.flag = {flag->vehicle, std::max(order.flag.serial, flag->serial)};
    order.covers.push_back(&outcome);
    order.serials.push_back(flag->serial);
  }
  std::vector<Order> list;
  list.reserve(orders.size());
  for (auto& [key, order] : orders) list.push_back(std::move(order));
  return list;
}

}  // namespace

std::vector<Outcome> decide(Desk& desk, const Decision& decision) {
  if (const auto fault = host::fault_in_reason(decision.reason)) throw Error("{}", *fault);
  std::vector<Outcome> outcomes;
  for (const std::string& flag : decision.flags) outcomes.push_back({flag});
  const Ledger before = desk.ledger(Desk::Wait::kOneRound);
  const std::vector<Order> orders = orders_for(desk, decision.kind, outcomes);
  {
    std::atomic<std::size_t> next = 0;
    std::vector<std::jthread> senders(std::min(kOrdersAtOnce, orders.size()));
    for (std::jthread& sender : senders) {
      sender = std::jthread([&] {
        for (std::size_t index = next++; index < orders.size(); index = next++)
          send(desk, decision, before, orders[index]);
      });
    }
  }
  const Ledger after = desk.ledger(Desk::Wait::kOneRound);
  for (const Order& order : orders) {
    for (std::size_t index = 0; index < order.covers.size(); ++index) {
      if (const LedgerFlag* flag = after.find(order.flag.vehicle, order.serials[index]))
        settle(*flag, decision, desk.operator_name(), *order.covers[index]);
    }
  }
  return outcomes;
}

}  // namespace harborline::console
