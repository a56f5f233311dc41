#pragma once

#include "broadcast/output.h"
#include "broadcast/riders.h"
#include "roster/gateway_key.h"

namespace harborline::broadcast {

// Where one output's scenes go.
class Outlet {
 public:
  virtual ~Outlet() = default;

  // From any thread. Why scenes don't get out, as a sentence.
  virtual std::optional<std::string> trouble() const { return std::nullopt; }
  // Gateways that give the same take turns through the road's leader. Empty if it has its own way to.
  virtual std::string duty(std::string_view /*gateway*/) const { return {}; }
  // Called every few milliseconds.
  virtual void tick(Instant /*now*/) {}
  // Returns whether it sent the scene, which was asked for at `asked`.
  virtual bool take(std::size_t road, const Bulletin& bulletin, Instant asked) = 0;
};

// These throw Error. `road` above is a place among `roads`.
std::unique_ptr<Outlet> broker_outlet(const Output& output, std::span<const roster::Road> roads,
                                      std::span<const roster::Member> members, const Riders& riders);
std::unique_ptr<Outlet> roadside_outlet(const Output& output);

}  // namespace harborline::broadcast
