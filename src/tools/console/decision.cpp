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

// The id of an open flag that the order would clear, though it was not named.
std::optional<std::string> unnamed_flag(Desk& desk, const Ledger& ledger, const Order& order) {
  for (const LedgerFlag& flag : ledger.flags) {
    const FlagRecord& record = flag.record;
    if (record.vehicle == order.flag.vehicle && !flag.is_closed() && !contains(order.serials, record.serial))
      return fmt::format("{}-{}", desk.registry().name_of(record.vehicle), record.serial);
  }
  return std::nullopt;
}

void send(Desk& desk, const Decision& decision, const Ledger& ledger, const Order& order) try {
  const auto [vehicle, serial] = order.flag;
  if (decision.kind != FlagEventKind::kCleared) {
    desk.order(vehicle,
               host::HoldFlag{vehicle, serial, decision.reason, decision.kind == FlagEventKind::kConfirmed});
    return;
  }
  if (const auto other = decision.clears_earlier ? std::nullopt : unnamed_flag(desk, ledger, order))
    throw Error("clearing takes all of a vehicle's flags, and {} is open too but was not chosen", *other);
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
