#include <unistd.h>

#include "base/socket_address.h"
#include "broadcast/outlet.h"

namespace harborline::broadcast {
namespace {

// A loopback address means another unit on each machine.
std::string site_of(const Endpoint& unit) {
  std::array<char, 256> name{};
  const std::string address = to_string(unit);
  if (address.starts_with("127.") || address.starts_with("[::1]")) gethostname(name.data(), name.size() - 1);
  return name.data();
}

class RoadsideOutlet final : public Outlet {
 public:
  explicit RoadsideOutlet(const Output& output)
      : form_(output.form),
        unit_(socket_address_of(resolve(output.unit))),
        duty_(fmt::format("{} {} {}\n", raw(form_), output.unit.text(), site_of(endpoint_of(unit_.any)))),
        descriptor_(socket(unit_.any.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)) {
    if (descriptor_ < 0) throw Error("can't send to {}: {}", output.unit.text(), std::strerror(errno));
  }
  ~RoadsideOutlet() override { close(descriptor_); }

  std::string duty() const override { return duty_; }

  bool take(std::size_t /*road*/, const Bulletin& bulletin, Instant /*asked*/) override {
    return std::ranges::all_of(messages_of(bulletin, form_, kRadioFrameBytes), [this](const Bytes& message) {
      return sendto(descriptor_, message.data(), message.size(), 0, &unit_.any, unit_.size()) >= 0;
    });
  }

 private:
  Form form_;
  SocketAddress unit_;
  std::string duty_;
  int descriptor_;
};

}  // namespace

std::unique_ptr<Outlet> roadside_outlet(const Output& output) {
  return std::make_unique<RoadsideOutlet>(output);
}

}  // namespace harborline::broadcast
