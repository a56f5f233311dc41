#include "console/decision.h"

#include <atomic>
#include <set>
#include <thread>

#include "base/contains.h"
#include "base/error.h"
#include "base/utc.h"
#include "console/clearance.h"
#include "console/flag_id.h"
#include "host/unconfirmed.h"
#include "judge/decisions.h"

namespace harborline::console {
namespace {

// Each question waits for a commit. More at once finish a long list sooner, and ask more of the nodes.
constexpr std::size_t kOrdersAtOnce = 32;

// A clear of one vehicle's flags, or a hold of one flag.
struct Order {
  struct Cover {
    FlagId id;
    judge::Firmness seen{};
    Outcome* outcome = nullptr;
    std::optional<FlagKey> flag;  // Once it is known which the id means.
  };

  VehicleId vehicle{};
  std::vector<Cover> covers;  // It decides these.
  std::map<FlagKey, judge::Firmness> chosen;
  judge::Dossier dossier;           // As it was before.
  std::vector<FlagKey> unrecorded;  // Open in the ledger alone.
  std::string failure;

  FlagKey latest() const { return chosen.rbegin()->first; }
  bool was_open(FlagKey flag) const {
    return contains(dossier.open_flags, flag, &judge::OpenFlag::key) || contains(unrecorded, flag);
  }
  // A clear may be given by the vehicle's latest id alone, even if that flag is closed.
  bool may_have_decided(FlagKey flag) const {
    return failure.empty() && (was_open(flag) || std::ranges::none_of(chosen, [&](const auto& each) {
                                 return was_open(each.first);
                               }));
  }
};

// Takes each order that has not failed a step further.
void step_each(std::vector<Order>& orders, const std::function<void(Order&)>& step) {
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> workers(std::min(kOrdersAtOnce, orders.size()));
  for (std::jthread& worker : workers) {
    worker = std::jthread([&] {
      for (std::size_t index = next++; index < orders.size(); index = next++) {
        try {
          if (orders[index].failure.empty()) step(orders[index]);
        } catch (const std::exception& error) {
          orders[index].failure = error.what();
        }
      }
    });
  }
}

void read_dossiers(Desk& desk, std::vector<Order>& orders) {
  step_each(orders, [&](Order& order) { order.dossier = desk.flagged(order.vehicle).dossier; });
}

void choose_flags(const Ledger& ledger, std::vector<Order>& orders) {
  step_each(orders, [&](Order& order) {
    for (Order::Cover& cover : order.covers) {
      cover.flag = flag_meant(cover.id, order.vehicle, ledger, order.dossier);
      order.chosen[*cover.flag] = cover.seen;
    }
  });
}

// Whether only the ledger can say which flag a hold means.
bool needs_ledger(const Order& order) {
  return order.failure.empty() &&
         flags_fitting(order.covers.front().id, order.vehicle, {}, order.dossier).empty();
}

void clear(Desk& desk, const Decision& decision, const Ledger& ledger, Order& order) {
  const Clearance clearance{order.vehicle, desk.registry().name_of(order.vehicle), order.chosen,
                            decision.clears_earlier};
  const judge::Seen seen = terms_of(clearance, order.dossier, ledger);
  order.unrecorded = seen.unrecorded;
  desk.order(order.vehicle, host::ClearFlags{order.vehicle, order.latest().serial, decision.reason, seen});
}

void hold(Desk& desk, const Decision& decision, Order& order) {
  for (;;) {
    const judge::Seen seen{order.dossier.decisions.count, {{order.latest()}}};
    try {
      desk.order(order.vehicle, host::HoldFlag{order.vehicle, order.latest().serial, decision.reason,
                                               decision.kind == FlagEventKind::kConfirmed, seen});
      return;
    } catch (const Desk::Refused&) {
      order.dossier = desk.flagged(order.vehicle).dossier;
      if (judge::remembers_since(seen, order.dossier)) throw;
    }
  }
}

// The record explains an order that decided nothing: an answer may have been lost, or another operator may
// have come first.
void settle(const LedgerFlag& flag, const Decision& decision, const std::string& operator_name,
            Outcome& outcome) {
  const auto is_own = [&](const FlagEvent& event) {
    return event.kind == decision.kind && event.by == operator_name && event.reason == decision.reason;
  };
  const FlagEvent* closing = flag.closing();
  if (flag.is_closed() ? closing != nullptr && is_own(*closing) : std::ranges::any_of(flag.history, is_own)) {
    outcome.failure.clear();
  } else if (flag.state == FlagState::kWorkedOff) {
    outcome.failure = "it was already worked off";
    if (closing != nullptr) outcome.failure += fmt::format(", at {}", utc_text(closing->time));
  } else if (flag.state == FlagState::kCleared) {
    outcome.failure = "it was already cleared";
    if (closing != nullptr) {
      outcome.failure += fmt::format(" by {} at {}, with the reason: {}", closing->by,
                                     utc_text(closing->time), closing->reason);
    }
  }
}

std::vector<Order> orders_for(Desk& desk, const Decision& decision, std::vector<Outcome>& outcomes) {
  std::map<std::tuple<VehicleId, std::uint32_t, std::optional<FlagTag>>, Order> orders;
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    Outcome& outcome = outcomes[index];
    const auto id = parse_flag_id(outcome.flag);
    if (!id) {
      outcome.failure = fmt::format("'{}' is not a flag's id, such as v17-1", outcome.flag);
      continue;
    }
    const VehicleId vehicle = desk.vehicle_named(id->name);
    const FlagId subject = decision.kind == FlagEventKind::kCleared ? FlagId{} : *id;
    Order& order = orders[{vehicle, subject.serial, subject.tag}];
    order.vehicle = vehicle;
    order.covers.push_back({*id, decision.flags[index].seen, &outcome});
  }
  std::vector<Order> list;
  list.reserve(orders.size());
  for (auto& [key, order] : orders) list.push_back(std::move(order));
  return list;
}

}  // namespace

judge::Firmness firmness_named(std::string_view state) {
  if (state == "confirmed") return judge::Firmness::kConfirmed;
  return state == "held" ? judge::Firmness::kHeld : judge::Firmness::kOpen;
}

std::vector<Outcome> decide(Desk& desk, const Decision& decision) {
  if (const auto fault = host::fault_in_reason(decision.reason)) throw Error("{}", *fault);
  std::vector<Outcome> outcomes;
  outcomes.reserve(decision.flags.size());
  for (const Choice& choice : decision.flags) outcomes.push_back({choice.flag});
  std::vector<Order> orders = orders_for(desk, decision, outcomes);
  read_dossiers(desk, orders);
  const bool clears = decision.kind == FlagEventKind::kCleared;
  const bool reads_ledger = clears || std::ranges::any_of(orders, needs_ledger);
  const Ledger ledger = reads_ledger ? desk.ledger(Desk::Wait::kOneRound) : Ledger{};
  choose_flags(ledger, orders);
  step_each(orders, [&](Order& order) {
    clears ? clear(desk, decision, ledger, order) : hold(desk, decision, order);
  });

  std::optional<Ledger> after;
  for (const Order& order : orders) {
    for (const auto& [id, seen, outcome, meant] : order.covers) {
      if (meant && order.may_have_decided(*meant)) continue;
      outcome->failure = order.failure.empty() ? "it was not open" : order.failure;
      if (order.failure.starts_with(host::kUnconfirmed)) continue;
      if (!after) after = desk.ledger(Desk::Wait::kOneRound);
      const std::set<FlagKey> fitting = flags_fitting(id, order.vehicle, *after, order.dossier);
      if (const LedgerFlag* flag =
              fitting.size() == 1 ? after->find(order.vehicle, *fitting.begin()) : nullptr)
        settle(*flag, decision, desk.operator_name(), *outcome);
    }
  }
  return outcomes;
}

}  // namespace harborline::console
