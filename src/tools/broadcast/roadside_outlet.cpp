#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/socket_address.h"
#include "broadcast/outlet.h"

namespace harborline::broadcast {
namespace {

// A loopback address means another unit on each machine, and in each of its containers. Empty for any other.
std::string site_of(const Endpoint& unit) {
  const std::string address = to_string(unit);
  if (!address.starts_with("127.") && !address.starts_with("[::1]")) return {};
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::error_code fault;
  const std::string network = std::filesystem::read_symlink("/proc/self/ns/net", fault);
  // Where it can't tell, it shares its turn with nobody.
  return boot.empty() || fault ? std::to_string(wire::random_number()) : boot + network;
}

class RoadsideOutlet final : public Outlet {
 public:
  explicit RoadsideOutlet(const Output& output)
      : form_(output.form),
        unit_(socket_address_of(resolve(output.unit))),
        duty_(fmt::format("{} {}", raw(form_), output.unit.text())),
        site_(site_of(endpoint_of(unit_.any))),
        descriptor_(socket(unit_.any.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
    if (descriptor_ < 0) throw Error("can't send to {}: {}", output.unit.text(), std::strerror(errno));
  }
  ~RoadsideOutlet() override { close(descriptor_); }

  // Any other address may be private, and so is one unit only to gateways that share a key.
  std::string duty(std::string_view gateway) const override {
    return fmt::format("{} {}\n", duty_, site_.empty() ? gateway : site_);
  }

  bool take(std::size_t /*road*/, const Bulletin& bulletin, Instant /*asked*/) override {
    return std::ranges::all_of(messages_of(bulletin, form_, kRadioFrameBytes), [this](const Bytes& message) {
      return sendto(descriptor_, message.data(), message.size(), 0, &unit_.any, unit_.size()) >= 0;
    });
  }

 private:
  Form form_;
  SocketAddress unit_;
  std::string duty_;
  std::string site_;
  int descriptor_;
};

}  // namespace

std::unique_ptr<Outlet> roadside_outlet(const Output& output) {
  return std::make_unique<RoadsideOutlet>(output);
}

}  // namespace harborline::broadcast
