// Uses the generated bindings as they are: a transaction, a sale and a scan. Its arguments are DIRECTORY TOKEN.
// `scripts/test-sdks swift-linux` runs it against a real cluster.

import Foundation

/// A transaction is a class. It commits only if it returns true.
final class CheckIn: RawClosure {
    func run(loan: RawLoan, given: RawGiven) -> Bool {
        (try? loan.put(scope: "north", key: "locker/swift", value: Data("Ada".utf8))) != nil
    }
}

let arguments = CommandLine.arguments
let device = try await rawOpen(directory: arguments[1], token: arguments[2], witness: nil, proxy: nil)

try await device.commit(closure: CheckIn()).received()
let locker = try await device.fetch(scope: "north", keys: ["locker/swift"], prefixes: []).entries.first
precondition(locker?.value == Data("Ada".utf8))

let gate = try RawGate(device: device, day: "swift", items: nil)
let list = try gate.shape()
try device.watch(scope: list.scope, prefix: list.prefix, every: nil)
try await device.held(scope: list.scope, prefix: list.prefix)

let seat = Offer(need: Need(scope: "north", item: "arena", seats: ["3F"]), price: 4500)
let answer = try await RawTill(device: device).sell(
    sale: "north/swift/box/\(randomName())", offers: [seat], customer: [:], gate: nil, wait: 120, mayPend: false,
    drawer: Drawer(cashier: "Ada", tender: "card"))
guard case .confirmed(let receipt) = answer else { fatalError("no sale: \(answer)") }

for (id, verdict) in [("first", Verdict.admitted), ("second", .duplicate)] {
    let reading = try await gate.scan(code: receipt.codes[0].text, isExit: false, id: id)
    guard case .genuine(let scanned) = reading, scanned.verdict == verdict else { fatalError("not \(verdict): \(reading)") }
}
try await device.received()
try await device.shutDown()
print("Sold \(receipt.sale) for \(receipt.total) pence, and admitted it once.")
